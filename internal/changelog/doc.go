// Package changelog is a shard's one log of changes, and the way from it and the
// stored copies to what each consumer is sent.
//
// The leader writes an [Entry] with each change, whoever will read it. Its
// position is the time in microseconds, made to rise. An entry has the change's
// ops with their old records, and the position of the repo's entry before. A
// first load has no ops, only a load number: loads are numbered in their order.
//
// A consumer's [Position] is a place in the log and a load number. It has the
// repos up to that number as they were at that place, and nothing of the others,
// whose entries it skips. It gets more by having the leader put a grant in the
// log: "here, this consumer gets the repos up to number n". A reader that comes to
// the grant sends each of them as it was at that position, which is the stored copy
// with the repo's later entries undone. Numbers that no repo has yet are sent at the
// entry that loads them. Grants are small, and asked for only at the end of the log,
// so a slow consumer falls behind in load numbers, which never lapse, and not in the log.
//
// Since the grants are in the log, what follows a position is fixed. A consumer that
// goes back to an earlier one is sent the same changes again, by any replica, and a
// large change can be read in pages with nothing held between them.
//
// A repo that is hidden or damaged when its turn comes is withheld, and sent whole at
// its next entry that shows it. A mark remembers that, unless the repo has been hidden
// since before the consumer began, which its entries show. If an earlier reading may have
// sent a repo that is out of reach now, the mark says so, and the reader lapses at its next change.
// Marks belong to a branch of the consumer's positions, which each recovery leaves for a new one.
//
// After a purge, [Erase] follows the repo's entries back and removes them.
package changelog
