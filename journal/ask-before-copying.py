"""A backlog of claims behind a gate, as a fluid: what longer pauses for refused claims would buy.

For 60 s 57,000 claims a second fall due and 11,000 are served. After that 21,000 fall due and 90,000 can be.
"""

from collections import Counter, defaultdict

for growth in (1, 2, 3):
    due, refused, waiting, clear = defaultdict(Counter), [], 0, None
    for second in range(600):
        new, room = (57e3, 11e3) if second < 60 else (21e3, 90e3)
        offered = due.pop(second, Counter())
        waiting -= offered.total()
        offered[0] += new
        share = max(0, 1 - room / offered.total())
        refused.append(share * offered.total())
        for times, count in offered.items():
            longest = min(30 * growth**times, 120)
            pauses = range(longest // 2, longest)
            for pause in pauses:
                due[second + pause][times + 1] += share * count / len(pauses)
        waiting += refused[-1]
        if clear is None and second >= 60 and waiting < 30e3:
            clear = second - 60
    print(f"x{growth}: at most {max(refused):,.0f} refused a second, {sum(refused):,.0f} in all; 99% gone {clear} s after the fall")
