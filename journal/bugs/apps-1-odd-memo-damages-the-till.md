# A request with U+FFFD in its memo made a till call its file damaged

## Found by

A model that tested the wallet as apps and shops use it.

## How it showed

A shop made a request whose memo held U+FFFD, which any lossy decoding leaves in a name. Once a payment named its id, `watch`, webhooks and `/v1/incoming` said "damaged" for good.

## Cause

The file keeps a request as its link. Making a link allowed that character, and reading one took it as a sign that the link was garbled on its way.

## Fix

That sign counts only in a link with no `check`, like the other guesses about a changed link. Every stored request has a check, so files that hold one open as they are, and the link can be paid.

## Tried and wrong guesses

Refusing such a request was the first idea. It would turn away a shop's own text, and would need a second, lenient reader for the files that hold one.

## Test

`any_text_that_a_request_takes_comes_back_from_its_link` in [formats.rs](../../crates/wallet/store/tests/formats.rs). It failed before the fix.

## Cost

None. A payer on an earlier release still refuses such a link.
