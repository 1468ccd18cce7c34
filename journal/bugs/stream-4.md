# A reader that slowed down made its origin time out

ID: stream-4. The stream tester found it.

**Symptom.** After 30 MB at full speed a reader continued at 60 kB/s. nginx saw no progress for 60 s and closed the download.

**Cause.** The fast start had enlarged the window to minutes of the slow rate. Credit came only per quarter of it, and a paused flow got none until its whole buffer had drained.

**Fix.** A blocked reader grants seven eighths of its progress, up to once per second, also during a pause. A paused peer may read as much as its credit has grown since the pause began.
An older peer ignores that credit and behaves as before, so the wire format is unchanged.

**Rejected design.** Ending the pause for each grant would return all withdrawn credit, and bring a round trip of data at the full rate each time.

**Test.** `TestWriterSeesTheProgressOfAReaderThatSlowsDown`, in both directions.

**Cost.** One flow state per second and slow flow. A window shrinks by an eighth of the progress instead of half, so its memory returns later.
A suspended flow, whose user has exhausted a share of the memory, still passes on no progress.
