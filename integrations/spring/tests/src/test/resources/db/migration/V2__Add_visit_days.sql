ALTER TABLE visit ADD day date;
