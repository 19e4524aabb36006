# Small finds that are open

Each was found by reading, while another bug was fixed, and has a test that is expected to fail. No fix was built for any of them.

**A consumer keeps an outdated reason for hiding.** Only a load announces a return, so an account that returns and is hidden again before its load has no new status sent.
The second reading of the test of restores found it, by comparing statuses exactly. `changelog.TestAConsumerKnowsWhyAnAccountIsHiddenWhoseLoadIsWithheld`.

**A forged old frame makes Jetstream repeat a repo.** A frame that a first load has overtaken is not verified, since its key may be gone by then, and refusing it would lose a true commit.
Only true records are repeated, and at most twice. `actor.TestAForgedOldFrameMakesNoLoadNews`.
