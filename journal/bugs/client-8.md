# client-8: mistyped settings were accepted

Found by the client tester. `LIRRA_DATA_CAPS` and `LIRRA_Data_Cap` had no effect, routes separated by a space became one route, and four unusable values gave exit status 1 instead of 2.

**Cause.** Only separators were ignored in the search for misspelled variables, a region could be any text, and those values were checked only at the start.

**Fix.** The search also ignores case and a final S. A region with both `=` and white space or `;` is refused. The sender checks its invitation, addresses and credentials before it runs.

**Tests.** `TestVariableInAnotherCaseOrNumberIsRejected`, `TestRoutesWithoutACommaAreRejected`, `TestUnusableSenderSettingsAreUsageErrors`.

Other unknown `LIRRA_` variables stay accepted, because users' scripts may have their own.
