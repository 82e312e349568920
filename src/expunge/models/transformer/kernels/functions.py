"""Polynomials in place of libm's functions. Coefficients are in descending order of degree."""

from expunge.models.kernels.compiler import inline_kernel
from expunge.models.transformer.kernels.vectors import (
    ROUNDING_OFFSET,
    Vector,
    multiply_add,
    repeat_scalar,
    scale_by_power,
    select_maximum,
    select_minimum,
)

# The two polynomials of GELU are in x^2, and are 1 / (2 * _GELU_LIMIT) at the limit.
_GELU_LIMIT = 4.0
_GELU_GATE = (2.64248772e-8, -1.80347644e-6, 5.24598725e-5, -8.62735889e-4, 9.03889749e-3, -6.52438791e-2, 0.398446543)
_GELU_SLOPE = (
    -1.61535102e-8,
    1.19559699e-6,
    -3.79692928e-5,
    6.81007415e-4,
    -7.63981241e-3,
    5.57409632e-2,
    -0.261752259,
    0.796594419,
)
_POWER_OF_TWO = (9.56051984e-3, 5.59171229e-2, 0.240249817, 0.693121958, 0.99999919)
# Smaller powers would make subnormal products, which are slow.
_MIN_EXPONENT = -40.0


@inline_kernel
def _evaluate_polynomial(coefficients: tuple[float, ...], values: Vector) -> Vector:
    result = repeat_scalar(coefficients[0])
    for coefficient in coefficients[1:]:
        result = multiply_add(result, values, coefficient)
    return result


@inline_kernel
def _evaluate_step(coefficients: tuple[float, ...], values: Vector) -> Vector:
    clamped = select_minimum(select_maximum(values, -_GELU_LIMIT), _GELU_LIMIT)
    return multiply_add(clamped, _evaluate_polynomial(coefficients, clamped * clamped), 0.5)


@inline_kernel
def compute_gelu(values: Vector) -> Vector:
    """The error is below 0.00013 times the argument."""
    return values * _evaluate_step(_GELU_GATE, values)


@inline_kernel
def compute_gelu_slope(values: Vector) -> Vector:
    """The error is below 0.0006."""
    return _evaluate_step(_GELU_SLOPE, values)


@inline_kernel
def compute_power_of_two(exponents: Vector) -> Vector:
    """The relative error is below 3e-6. `exponents` are not positive, and are clamped to _MIN_EXPONENT."""
    exponents = select_maximum(exponents, _MIN_EXPONENT)
    rounded = exponents + ROUNDING_OFFSET
    return scale_by_power(_evaluate_polynomial(_POWER_OF_TWO, exponents - (rounded - ROUNDING_OFFSET)), rounded)
