# Placeholders were not escaped in XML bodies

Found by a model tester. With the key `AT&T` among three, 175 of 259 bodies were malformed. `application/JSON` was not escaped either.

**Cause.** Only JSON and forms had an encoder, chosen by a case-sensitive match.

**Fix.** XML and HTML have one too, and the media type is compared in lower case, without its parameters.

**Test.** `ServiceReaderTest.escapesAKeyForTheMediaTypeOfTheBody`.

**Cost.** A keys file with escaped XML must now hold the plain values.
