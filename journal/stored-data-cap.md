# An omitted data cap keeps the stored one

`volunteer.Start` with a `DataCapBytes` of zero removed the cap of the previous start and only logged a warning, to a logger that may be nil. One start from a code path that
omits the field, such as a boot receiver, then spent its owner's metered plan without limit.

| Option | Result |
|---|---|
| Fail the start | An application whose user removes the cap would no longer start its relay |
| Inherit every setting by default | An application that sets a rate only on some networks would keep it everywhere, for no gain |
| Zero keeps the cap and its period, and `NoDataCap` removes it | Chosen. It is the command's rule, and a mistake costs the network a relay instead of costing the owner money |

Test: `TestOmittedDataCapKeepsTheStoredCapAndPeriod`.
