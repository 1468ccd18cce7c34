# connector-6: `lirra connect` dropped the upload of an application that had closed

- **Found by** the tester of the connectors. An application wrote 1.5 MB and closed, and the origin sent progress lines. 7 of 8 uploads were cut, 4 of them without a log record.
- **Cause.** A failed write to the output aborted the flow, although the input still held bytes and their EOF.
- **Fix.** If the input has ended or its producer has closed, the output is discarded, up to 32 MiB, until the input is delivered or the running sender has all of it. The sender shows that by closing its socket's reading side, which needs no new message.
- **Test.** `TestInputOfAClosedApplicationOutlivesItsOutput`, `TestConnectInputSeesACloseBehindUnreadBytes`.
- **Cost.** Such a command exits later. Windows cannot see a close behind unread input.
