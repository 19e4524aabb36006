# Choosing repos by a collection

## The problem

An app with its own lexicon had to fetch every repo to keep almost nothing: a review's mirror downloaded all of 2,000 repos, 136 MB, and kept no record.
With `--chosen` it never heard of a new user.

## Finding them

A signal is one more way to track a repo in a mirror of chosen repos, so loading, polling and untracking stay as they were.

- **The stream.** A commit's claimed ops are enough. Verifying first would need the key of an account that we know nothing of, and a false claim only costs a fetch, which anyone can cause by writing one record.
- **The relay's list.** It is read once every shard follows the stream, or a record could fall between the two. The place in it is replicated, since a popular collection has tens of thousands of pages.
  Reading only after gaps would miss a commit that the relay dropped silently, and a repo that was imported whole. So it is also read by the clock.
- **A recovered shard** waits for one more reading of that list. The first draft missed this: a mirror of chosen repos reads no relay's list, so the shard would have counted as whole with none of them.

## Serving the list

| Option | Cost | |
|---|---|---|
| An index row for each repo and collection | A write in loads, a look at the rest of the collection on each delete, and a pass over every repo to upgrade | Not built |
| Look into each repo | One seek for each repo listed or passed over, and nothing for those who never ask | Chosen |

The second is exact by construction, and quick on the small mirrors that this is for. On the whole network a rare collection gives empty pages with a cursor, which the lexicon allows.
A client that stops at an empty page would miss the rest. An index is the cure, if such listings are wanted at that size.
