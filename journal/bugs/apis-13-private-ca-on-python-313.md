# apis-13: on Python 3.13 a private authority that botocore trusts is refused

State: fixed

Found by: a tester, a model.

Showed: With `AWS_CA_BUNDLE` naming an authority made by plain `openssl req -x509`, every command exited 7 on Python
3.13, and worked on 3.11.

Cause: Python 3.13's default context asks for strict X.509 extensions. botocore's does not.

Fix: Authorities that the user chose are checked as botocore checks them. The system's keep Python's default.

Cost: None.

Test: `test_a_chosen_authority_need_not_state_its_key_usage`, in `tests/bucket/test_s3_tls.py`. It can fail only on
Python 3.13 or newer.
