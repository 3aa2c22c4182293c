# thyme-7: a quotation mark after a space dropped every memo

**Found by** a model that tried other systems' public bug reports.

**How it showed.** Under the header `address, amount, "memo"` every payment went out with no memo. With only the cells quoted, the memos went out in quotation marks. Three other files were refused for the wrong cause.

**Cause.** RFC 4180, and so the `csv` crate, takes a quotation mark after a space for text. The column was then an unknown one, and those are passed over in silence.

**Fix.** One pass drops the spaces around each well-formed quoted cell, since the crate has no such option. That also replaced a special case for spaces after the closing mark. A cell that goes on after its marks, as `"Big" Joe` does, stays text as before.

The wider fault is a header that nearly says "memo". One with only marks around it (`'memo'`, `Memo:`) now counts. `Memo (optional)` and `memos` are refused by name, since `Memo (internal)` must not be sent.
An amount in another encoding, UTF-16 with no mark and a workbook are each refused for that. A Ctrl-Z at the end is dropped.

**Not chosen.** Stripping every sign from a header would read `Amount $` as minor units. Guessing an encoding could change a memo in silence.

**Cost.** One more copy of the text. A payout that was begun with memos in quotation marks now reads as other payments, so its rest is refused as changed, and nothing is paid twice.

**Test.** `memos_are_sent_however_their_cells_and_their_header_are_quoted` and `a_file_in_another_encoding_is_refused_for_that`. Two files were then rewritten in 133 ways, as people and spreadsheets save them: 90 gave the expected result, 43 were refused, and none was misread. The refused ones had amounts such as `2.5E+06` or `125,000`, or damaged addresses and rows.
