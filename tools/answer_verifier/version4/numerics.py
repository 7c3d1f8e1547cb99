"""The section Notation of method-4-posterior.md. The mathematical functions keep the names that it gives them."""

from collections.abc import Callable, Iterable
from math import copysign, sqrt
from operator import mul

from ..pooling import clamp, sum_in_order

Vector = list[float]
Matrix = list[Vector]

FIXED_POINT_SCALE = 16777216
MAX_VIRTUAL_TERM = 1048576.0


def dot(x: Iterable[float], y: Iterable[float]) -> float:
    """Return the dot product over the indexes of the shorter argument."""
    return sum_in_order(map(mul, x, y))


def to_fixed(x: float) -> int:
    return int(x * FIXED_POINT_SCALE)


def clamp_to_fixed(x: float) -> int:
    return to_fixed(min(max(x, -MAX_VIRTUAL_TERM), MAX_VIRTUAL_TERM))


def to_real(i: int) -> float:
    return float(i) / FIXED_POINT_SCALE


def v(p: float) -> float:
    return max(p * (1 - p), 0.01)


def limit(x: float) -> float:
    return clamp(x, -8, 8)


def exp(x: float) -> float:
    y = clamp(x, -40, 40) / 64
    r = (12 + y * (6 + y)) / (12 - y * (6 - y))
    for _ in range(6):
        r = r * r
    return r


def log(x: float) -> float:
    for _ in range(5):
        x = sqrt(x)
    y = (x - 1) / (x + 1)
    q = y * y
    return 64 * y * (1 + q * (1 / 3 + q * (1 / 5 + q * (1 / 7 + q * (1 / 9)))))


def expit(x: float) -> float:
    return 1 / (1 + exp(-x))


def logit(p: float) -> float:
    return log(p / (1 - p))


def cdf(z: float) -> float:
    return expit(z * (1.5976 + 0.070566 * z * z))


def normalize_weights(weights: Vector) -> Vector:
    total = sum_in_order(weights)
    return [x / total for x in weights]


def build_zero_matrix(row_count: int, column_count: int) -> Matrix:
    return [[0.0] * column_count for _ in range(row_count)]


class Cholesky:
    """The factor of the lower triangle of A. Row i of rows has i + 1 elements."""

    def __init__(self, A: Matrix, floor: float) -> None:
        self.rows: Matrix = []
        for i, source in enumerate(A):
            rest = max(source[i], 0)
            row: Vector = []
            for j, previous in enumerate(self.rows):
                e = (source[j] - dot(row, previous)) / previous[j]
                if e * e <= rest:
                    row.append(e)
                    rest = rest - e * e
                else:
                    row.append(copysign(sqrt(rest), e))
                    rest = 0
            self.rows.append([*row, sqrt(max(rest, floor))])

    def compute_logdet(self) -> float:
        return sum_in_order(log(row[-1]) for row in self.rows)

    def solve_lower(self, x: Vector) -> Vector:
        y: Vector = []
        for element, row in zip(x, self.rows, strict=True):
            y.append((element - dot(y, row)) / row[-1])
        return y

    def solve_upper(self, x: Vector) -> Vector:
        y = x.copy()
        for i, row in reversed(list(enumerate(self.rows))):
            y[i] = y[i] / row[i]
            for k in range(i):
                y[k] = y[k] - row[k] * y[i]
        return y

    def compute_inverse(self) -> Matrix:
        indexes = range(len(self.rows))
        C = [self.solve_lower([float(k == i) for k in indexes]) for i in indexes]
        return [[dot(x, y) for y in C] for x in C]


def average_variance(weights_by_deviation: dict[float, int], compute_log_likelihood: Callable[[float], float]) -> float:
    log_likelihoods = {d: compute_log_likelihood(d * d) for d in weights_by_deviation}
    largest = max(log_likelihoods.values())
    weights = {d: u * exp(log_likelihoods[d] - largest) for d, u in weights_by_deviation.items()}
    return sum_in_order(w * d * d for d, w in weights.items()) / sum_in_order(weights.values())
