# Small finds that are open

Each was found by reading, while another bug was fixed, and has a test that is expected to fail. No fix was built for any of them.

**A consumer keeps an outdated reason for hiding.** Only a load announces a return, so an account that returns and is hidden again before its load has no new status sent.
The second reading of the test of restores found it, by comparing statuses exactly. `changelog.TestAConsumerKnowsWhyAnAccountIsHiddenWhoseLoadIsWithheld`.
