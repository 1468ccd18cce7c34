# shortage-2: refusals outlast a gateway's overload (open)

- **Found by** the tester of the fixes to the gateway and the window. From 20 to 68 s after it, 150 of 200 opens were refused at 38% of the capacity.
- **Cause.** Only the start of the refusals compares the load with the capacity, whose estimate the overload had lowered. Sessions that wait for their own links then keep the pressure above 1.
- **Fix.** None was tried.
- **Test.** `TestRefusalsEndWhenTheCellHasSpareCapacityAgain`, marked as expected to fail.
