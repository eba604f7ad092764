# A permalink had another verdict than its view

**Found by** the outside check of the page.

**How it showed.** In 9 of 120 views, calm became a named culprit.

**Cause.** The link gave back the periods that `why` had chosen. Given periods meet a lower bar, since nothing was searched, and have no rule for blips.

**Fix.** The link keeps the view's own question, and adds the moment at which it was asked as `at`.

**Cost.** A new parameter. A view's newest second is provisional, so a rise that begins in it may show in the link alone.

**Set aside.** One bar for both would either raise false alarms on the live page, or hide slight rises from those who ask about them.

**Tests.** `Why.AnswersAsItDidAtAnEarlierTime`, `test_a_permalink_asks_the_same_question_as_of_its_time`, and `page/permalink_changes_verdict`, which reads each sentence and link from the page, and wants the same sentence from the link.
