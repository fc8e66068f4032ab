"""Known issues of the dashboard's figures."""

import pytest

from lanternfall.dashboard.rates import WINDOW_S, RateWindow, figures
from tests.dashboard.rig import stats
from tests.known_issues import failing


@pytest.mark.parametrize("reply_s", [0, failing(2 * int(WINDOW_S))])
def test_replies_whose_first_tokens_were_all_late_are_never_shown_as_good(reply_s):
    """A scheduler counts `late` at a first token, and `completed` at the last."""
    window, shown = RateWindow(), set()
    for at_s in range(40):
        window.add(stats(at_s, late=20 * (at_s >= 5), completed=20 * (at_s >= 5 + reply_s)))
        shown.add(figures([window]).good_fraction)
    assert shown == {None, 0}
