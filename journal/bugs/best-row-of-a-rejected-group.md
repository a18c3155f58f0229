# The best row of a rejected group let `seq` fall, or stood at 0, 0

**Fixed.** The first broke promise 5 for a Java client that reads JSON. The second gave a wrong place in its default format.

**Found by** an independent check of the clients.

**Cause.** Until groups came, a rejected row had only an id and a probability. A group's best row is whole whatever its label, and two places still went by the old rule.
`Delivery` passed over rejected rows, so an overtaken answer showed `seq` 1 after 2. The binary forms wrote the row among the rejected, and the reader left its place at 0, 0.

**Fix.** `Delivery` looks at every row that has a reading. The binary forms already end with the groups as JSON, and there a rejected best row now has all its members. A client of 0.5.0 reads only its id, as before.
A new flag in the binary row would have been shorter, but that client would have taken the answer for damaged. A rejected row that comes without its place now has NaN there in every format, as it had in JSON.

The JavaScript client was right already, since it does not look at the label.

**Tests.** `DeliveryTest.noRowGoesBackWhateverItsLabelOrThatOfTheRowBefore` and `EveryOptionTest`, which take the labels and formats from the code.

**Cost.** About 200 bytes for each rejected group in the binary forms.
