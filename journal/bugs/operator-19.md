# operator-19, operator-20: `publish` reported false failures

- **Found by** the operator tester.
- **Symptom.** It failed beside other jobs of the same state directory, and always with one full disk and one slow directory.
- **Cause.** It read the file twice, and took a published successor for a conflict. It sent nothing to a directory that answered the version check late.
- **Fix.** It reads the file once, and repeats with the file's successor after a failure. It also uploads to late directories, which check the manifest themselves.
- **Test.** `TestConcurrentJobsOfOneStateDirectoryAllPublish`, `TestPublishUploadsToADirectoryThatAnswersLate`.
- **Cost.** With a silent directory, `publish` takes 4 s instead of 2.
