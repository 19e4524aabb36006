# Deleted accounts stayed on hosts that give no clear answer

**Found by** the list of known bugs and the independent test of field reports. A host answers 500, a bare 404 or `InvalidRequest` about a deleted account, or redirects
everything. With the event the account was hidden and never purged. Without it, it was served for good.

**Cause.** Only a named error counted as the host's word. A failure for one account could not be told from an outage.

**Fix.** The mirror compares. An account that two whole listings leave out, and for which every method fails while another account's export is served, is hidden.
It is purged if the stream also announced the deletion. A host that lists no active account has none to compare with. Its listing is believed, since most such hosts have one user.

**Cost.** Up to five more requests for such an account, and 16 pages in a mirror of chosen repos. Without the event its records stay on disk, hidden: a 500 proves no deletion.

**Test.** `virtual.TestStories`: "deleted on a host that ...", "the only account of such a host is deleted", and as a control "a host that fails for everybody changes nothing".
