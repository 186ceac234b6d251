# reader-03: `AWS_PROFILE` loses to `AWS_DEFAULT_PROFILE`

State: fixed

Found by: a tester, a model.

Showed: With both set, `AWS_PROFILE=staging bucketlog put` wrote to production. The AWS CLI took staging.

Cause: bucketlog followed botocore, whose order is the reverse of the CLI's.

Fix: Either order would surprise someone, so two different names are refused. A tester, a model, found that a first
fix missed reads whose keys were in variables (twice-03).

Cost: A shell with both must unset one.

Test: `test_two_variables_that_name_different_profiles_are_refused`. It replaces a case that held botocore's order.
