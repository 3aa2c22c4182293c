# steward-6: a drill that changes no key still signs a charter

**Found by** a model that tested keys and the operator's folder. 71001ba does not have it.

**How it showed.** A drill resumed from a backup that was older than a replica's key, and one of its gateways then ran in production. Production's gateways and the operator's folder took up the drill's charter, so the audit and every change of keys failed.

**Cause.** A resume [signs a charter](admin-6-second-resume-voids-proofs.md) that moves the ends of replaced keys, and a gateway passed on whichever charter its folder held.

**Fix.** That of [served-2](served-2-drills-charter-ends-productions-gateways.md), which came after the tested program: a gateway passes on only what the replicas have shown it. The script finds the product right, with the older backup and with a fresh one. The tests and the cost are there.

**What remains.** A drill's replica is still believed, as under served-2. A drill cannot leave that charter out, since nothing tells it from a real resume.
