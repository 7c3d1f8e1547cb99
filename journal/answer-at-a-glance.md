# An answer that reads at a glance

## Problem

At 387e735d the median answer to 98 model-labelled board questions had 10 rows and 173 words of caveats, and the longest had 613.
An answer by regimen printed on two or three pages. Method 6 has more to show: 11 to 40 rows in the first 30 real answers, each with two columns, curves and other endpoints.

## Decision

Package `answertext` divides an answer once, and the page, the terminal, the card and the exports lay that out.
The verdict, the caveats and the options are shown at once. Each warning has one position, and none is dropped:

| warning | position |
|---|---|
| about an option | that option's note |
| about the patient or the whole answer, or with an unknown code | beside the verdict, by priority, up to 40 words; the rest are counted and open with a click |
| about another therapy, or stated by the headline or the columns | the details |

| option | result |
|---|---|
| cut the warnings after 40 words | Not built: the order of the method's warnings put "20 of the 20 sites sent only the outcome at 6 months" before a missing standard therapy |
| all endpoints as columns of one table | Built first. Four columns stood under the heading of one endpoint, and read as four groups of patients. The others are now lists below the curves |
| one chart, with each option's deciding column | Not built: it would compare patients with the finding to patients without it |
| only the deciding rate of each option in a board list | Built first. It had that same fault: 60% "in this line" above 50% "with this finding". The list now has both |

## Results

49 of those questions, on MSK-CHORD hashed into 20 sites, as Chromium rendered them. Two answers had no rate in their table.

| | median | largest |
|---|---|---|
| words from the title to the first rate, with the table's headings | 72 | 133 |
| words of caveats beside the verdict | 9 | 32 |
| pages of A4, with curves | 1 | 1 |

The 173 words above come from a separate count on all 98 questions, so they compare only roughly. Neither count here includes the notes below the first rate.

## Wrong guesses

- **An answer without an option needs no table.** For ECOG 3 it said only that no therapy suits the patient, and the cause was in 23 hidden notes. The three commonest therapies are now shown.
- **The form could stay.** Its Match boxes showed `HER2 low` as matched and `ESR1 D538G` as context, and the consultation did the opposite. The form now shows the plan, from the same function.
- **The offset belongs with the method.** A card suggested osimertinib at 50% (32 to 68) where the packets had 61 of 82. The shown rates of the findings differed from the packets' as below,
  and in 2 of 13 suggestions another option showed a higher rate than the leader. The offset is now named under every table, and a board list has the intervals.

| patients | figures | standard deviation, in points | largest | 15 points or more |
|---|---|---|---|---|
| 20 to 45 | 62 | 14 | 33 | 18 |
| 50 to 95 | 39 | 7 | 15 | 0 |
| 100 or more | 35 | 4.5 | 12 | 0 |
