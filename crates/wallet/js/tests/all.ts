// One process, since the tests share a network, its faults and the issuer's wallet.

import "./node.js";
import "./browser.js";
import "./faults.js";
import "./example.js";
