# Lua differs from Valkey in last digits

Reported by a tester (a model), in row 67, with no script. **Reproduced, and left: the manual excepts it.**

Valkey's `math` is its C library's. So 3,000 random arguments each, up to 20, were sent to a node and compared with glibc 2.36, through Python. Valkey itself was not run.

| Functions | Results that differ | By at most, in units of the last bit |
|---|--:|--:|
| `sqrt`, `exp`, `log` | under 0.1% | 1 |
| `pow` | 0.1% | 1 |
| `sin`, `cos`, `atan`, `cosh` | 11 to 26% | 1 |
| `tan`, `asin`, `acos`, `log10`, `tanh` | 15 to 33% | 2 |
| `sinh` | 30% | 3 |

That is in the 16th or 17th digit, and `tostring` prints 14. Valkey's own answers depend on the library that it is linked with, so there is no one value to match. Only a slot's owner runs a script, and members store its result, so nodes cannot disagree.
[The interpreter's entry](../interpreter.md) has the earlier measurements.
