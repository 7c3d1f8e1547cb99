# A list split a prior therapy inside its parentheses

Found by a model tester. Of `neoadjuvant (docetaxel, carboplatin, trastuzumab)`, the last two counted as failed.

The splitters of the command and the page ignored parentheses. Both now keep a balanced group together.

Test: `TestCommaInParenthesesSeparatesNoTherapies`, `TestCommaInParenthesesSeparatesNoPriorTherapies`.
