# Larkfeed cut words and hashtags at a combining mark

**Found by** the review of the pages in a browser. Posts tagged #हिन्दी and #होली both linked to "#ह", which found both. Thai and Tamil were cut likewise.

**Cause.** A word was a run of letters and digits, and these scripts write their vowels as marks. The two checkers had the same definition.

**Fix.** Marks belong to the word that they follow, in the index, in hashtags and in the page. One at the start is dropped, since the selector after an emoji is a mark too, and would otherwise join the next word.
The index changes, so this is version 3. While an older one answers, a search looks its fragments up and then matches whole words, so the answers are right at once.

**Cost.** Each mirror builds Larkfeed again from its own copy, and has both indexes meanwhile.

**Tests.** `TestAWordKeepsItsCombiningMarks`, `TestSearchTellsWordsApartByTheirMarksBeforeAndAfterAnUpgrade`, `TestPageFadesWhenOnlyItsViewFails`.
