# connector-4: a slow reader lost the end of a complete HTTP response

- **Found by** the tester of the connectors. 8 of 8 readers got 120 to 140 of 400 kB. It is a regression of restore-2's fix.
- **Cause.** The proxy sends the origin EOF once it has the last response, before the client has read it. The origin then closed with a reset, which waited only 0.5 s for the client.
- **Fix.** A reset after complete, delivered exchanges waits until the client has the responses.
- **Test.** `TestResetAfterACompleteResponseWaitsForItsSlowReader`.
