//! The text that people give a wallet: phrases, amounts, payment requests and payrolls.

use tally_kernel::Address;
use tally_protocol::{NetworkId, SealingKey, hpke};
use tally_wallet::{
    Keys, Payment, PaymentRequest, PhraseError, RequestError, Seed,
    payout::{AmountError, SheetError, parse_amount, read_sheet},
};

const NETWORK: NetworkId = NetworkId([1; 32]);
const PHRASE: &str =
    "abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon about";

fn address(number: u8) -> Address {
    Keys::new(&Seed::from_bytes([number; 32]), &NETWORK).address()
}

/// Reads a sheet in which `@1` and `@2` stand for addresses.
fn sheet(text: &str) -> Result<Vec<Payment>, SheetError> {
    read(fill(text).as_bytes(), "utf-8")
}

fn fill(text: &str) -> String {
    text.replace("@1", &address(1).to_string())
        .replace("@2", &address(2).to_string())
}

fn read(bytes: &[u8], encoding: &str) -> Result<Vec<Payment>, SheetError> {
    let rows = read_sheet(bytes, encoding, None, &NETWORK)?;
    Ok(rows.into_iter().map(|row| row.payment).collect())
}

#[test]
fn a_phrase_is_read_in_any_case_and_spacing_and_a_wrong_one_is_named() {
    let owner = |phrase: &str| Seed::from_phrase(phrase).map(|seed| seed.first_owner());
    let typed = format!(" {}\r\n", PHRASE.to_uppercase().replace(' ', "\n  "));
    assert_eq!(owner(&typed).unwrap(), owner(PHRASE).unwrap());
    let card = PHRASE
        .split(' ')
        .zip(1..)
        .map(|(word, n)| format!("{n}. {word}, "));
    assert_eq!(owner(&card.collect::<String>()), owner(PHRASE));
    assert_eq!(
        owner(&PHRASE.replace("about", "abuot")),
        Err(PhraseError::UnknownWord(12))
    );
    assert_eq!(
        owner(&PHRASE.replace("about", "abandon")),
        Err(PhraseError::Mistyped)
    );
    assert_eq!(owner("abandon about"), Err(PhraseError::WordCount(2)));
}

#[test]
fn an_amount_with_one_reading_is_read_and_any_other_is_refused() {
    for text in [
        "1250000",
        " +1250000 ",
        "1,250,000",
        "1.250.000",
        "1\u{a0}250\u{a0}000",
        "1'250'000",
        "1250000.0",
        "1250000,0",
        "1,250,000.0",
        "１２５００００",
        "１，２５０，０００",
    ] {
        assert_eq!(parse_amount(text), Ok(1_250_000), "{text}");
    }
    for text in [
        "1,250",
        "1.250",
        "12.50",
        "12,5",
        "12.00",
        "$12",
        "1.25E+06",
        "1,250.000",
        "12 50",
        "1250000.00",
        "1.250.0",
        "12²",
        "１２．５０",
        ".0",
    ] {
        assert_eq!(parse_amount(text), Err(AmountError::Ambiguous(text.into())));
    }
    for text in ["0", "-5", "(5)"] {
        assert_eq!(parse_amount(text), Err(AmountError::NotPositive));
    }
    assert!(matches!(
        parse_amount("18446744073709551616"),
        Err(AmountError::TooLarge(_))
    ));
    assert!(matches!(
        parse_amount("#DIV/0!"),
        Err(AmountError::NotANumber(_))
    ));
}

#[test]
fn a_payroll_as_spreadsheets_save_it_reads_like_a_clean_one() {
    let clean = "address,amount,memo\n@1,1250,\"café, May\"\n@2,7,\n";
    let first = Payment {
        memo: "café, May".into(),
        ..Payment::new(address(1), 1250)
    };
    let expected = Ok(vec![first, Payment::new(address(2), 7)]);
    for text in [
        clean,
        "\u{feff}address,amount,memo\r\n@1,1250,\"café, May\"\r\n@2,7,\r\n,,\r\n",
        "sep=;\nAddress;Amount;Memo\n@1;1 250;café, May\n@2;7",
        "Payroll\t\t\r\rname\tmemo\tAMOUNT \taddress\rAnn\tcafe\u{301}, May\t 1250\t@1\r\rBo\t\t7\t@2\r",
        ",address,amount,memo,\n0,@1,1250,\"café, May\",\n,address,amount,memo,\n1,@2,7,,\n",
    ] {
        assert_eq!(sheet(text), expected, "{text:?}");
    }
    let utf16 = fill(&format!("\u{feff}{clean}"))
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect::<Vec<_>>();
    assert_eq!(read(&utf16, "utf-8"), expected);
    let latin: Vec<_> = fill(clean).chars().map(|it| it as u8).collect();
    assert_eq!(read(&latin, "windows-1252"), expected);
    assert!(
        read(&latin, "utf-8")
            .unwrap_err()
            .to_string()
            .starts_with("row 2: the memo is in another")
    );
}

#[test]
fn a_bad_payroll_names_the_row_and_the_cause() {
    let weak = Address {
        sealing_key: SealingKey([0; 32]),
        ..address(1)
    };
    let foreign = Address {
        network: [9; 4],
        ..address(1)
    };
    for (rows, message) in [
        (
            "@1,5,\"two\r\nlines\"\r\n\r\n@2,12.50,",
            "row 4: the amount \"12.50\" is ambiguous",
        ),
        ("@1,1,250,salary", "row 2: it has more cells"),
        ("@1,1,250,", "row 2: it has more cells"),
        (
            "@1,5,\"open\n@2,5,",
            "row 2: a quotation mark is not closed",
        ),
        ("@1,12,50 €", "row 2: 12,50 € may be one number"),
        ("@1,12,50 EUR", "row 2: 12,50 EUR may be one number"),
        ("@1,12,5 kr", "row 2: 12,5 kr may be one number"),
        ("@1,1,250€", "row 2: 1,250€ may be one number"),
        ("@1,1,250円", "row 2: 1,250円 may be one number"),
        ("@1,12,50 Kč", "row 2: 12,50 Kč may be one number"),
        ("@1,12,50 руб.", "row 2: 12,50 руб. may be one number"),
        ("@1,12,50 R$", "row 2: 12,50 R$ may be one number"),
        ("@1,1,250.-", "row 2: 1,250.- may be one number"),
        ("@1,1,250\n@2,500,1042", "row 2: 1,250 may be one number"),
        (
            "@1,5,\naddress,amount,memo\n@1,5,",
            "row 4: it repeats row 2 under another header",
        ),
        ("@1,1,250", "row 2: 1,250 may be one number or two"),
        ("@1,7,\n@2,1250,50", "row 3: 1250,50 may be one number"),
        ("@1,1250,75\n@2,2000,5", "row 2: 1250,75 may be one number"),
        ("@1,1,250\n@2,2,500.00", "row 2: 1,250 may be one number"),
        ("@1,\"12\"5,", "row 2: a quotation mark is not closed, or"),
        (
            "@1,5,\n@2,5,\"",
            "row 3: a quotation mark is not closed, or",
        ),
        ("@1,5,\n,5,", "row 3: the address is missing"),
        ("@1x,5,", "row 2: the address is mistyped"),
        ("@1,5,hi\u{1f}y", "row 2: a memo may not hold the character"),
        ("@1,,", "row 2: the amount is missing"),
        (
            &format!("@1,5,{}", "m".repeat(141)),
            "row 2: a memo may have at most 140",
        ),
        (&format!("{weak},5,"), "row 2: nothing can be sealed"),
        (
            &format!("{foreign},5,"),
            "row 2: the address belongs to another network",
        ),
        ("", "the file has no payment"),
    ] {
        let error = sheet(&format!("address,amount,memo\n{rows}")).unwrap_err();
        assert!(error.to_string().starts_with(message), "{error}");
    }
    let counted: String = (1..300).map(|row| format!("@1,5,{row}\n")).collect();
    sheet(&format!("address,amount,memo\n{counted}")).unwrap();
    assert_eq!(sheet("@1,5\n"), Err(SheetError::NoHeader("address")));
    let message = |text| sheet(text).unwrap_err().to_string();
    assert!(message("@1,5\naddress,amount\n@2,5").starts_with("row 1: an address stands above"));
    let dittos = "team,address,amount\nsales,@1,5\n\",@2,6\n\",@1,7\n";
    assert!(message(dittos).starts_with("row 3: a quotation mark is not closed"));
    let open_header = "address,amount,\"memo\n@1,1,May\n@2,2,\"May, late\"\n@1,3,May";
    assert!(message(open_header).starts_with("row 1: a quotation mark is not closed"));
    let shifted = "address,gross,amount,memo\n@1,1,500,1200";
    assert!(message(shifted).starts_with("row 2: 1,500 may be one number"));
    assert!(message("address,amount,Amount\n@1,5,6").starts_with("row 1: two columns"));
}

#[test]
fn a_request_survives_its_uri_and_a_doubtful_one_is_refused() {
    let request = PaymentRequest {
        to: address(1),
        amount: Some(250),
        memo: "a&amount=1 + é?#".into(),
        id: Some("order 17".into()),
        expires: Some(1_800_000_000),
        refundable: true,
        stamp: "00000000c0ffee42".parse().ok(),
    };
    assert_eq!(request.to_string().parse(), Ok(request.clone()));
    let to_another = PaymentRequest {
        to: address(2),
        ..request.clone()
    };
    assert_ne!(request.key().unwrap(), to_another.key().unwrap());

    let parse = |text: &str| fill(text).parse::<PaymentRequest>();
    assert_eq!(parse("@1"), parse("TALLY:@1?label=shop"));
    assert_eq!(parse("@1").unwrap().key(), None);
    assert_eq!(parse("tally:@1?amount=2.50"), Err(RequestError::Amount));
    assert_eq!(
        parse("tally:@1?amount=1&amount=9"),
        Err(RequestError::Repeated("amount".into()))
    );
    assert_eq!(
        parse("tally:@1?req-expiry=5"),
        Err(RequestError::Unsupported("req-expiry".into()))
    );
}

/// A wallet's file keeps a request as its link.
#[test]
fn any_text_that_a_request_takes_comes_back_from_its_link() {
    let plain = PaymentRequest::new(address(1));
    let odd = ['\u{200b}', '\u{2028}', '\u{feff}', '\u{fffd}', char::MAX];
    for letter in ('\0'..='\u{ff}').chain(odd) {
        for (memo, id) in [(letter, 'a'), ('a', letter)] {
            let request = PaymentRequest {
                memo: format!("{memo}Caf{memo}"),
                id: Some(format!("{id}17{id}")),
                ..plain.clone()
            };
            if request.check_whole().is_ok() {
                assert_eq!(request.to_string().parse(), Ok(request));
            }
        }
    }
}

#[test]
fn a_number_after_an_amount_is_a_memo_where_it_cannot_be_the_amounts_end() {
    for (rows, memo) in [
        ("@1,1,\"250\" ", "250"),
        ("@1,\"1\",250", "250"),
        ("@1,1,\"2500\"", "2500"),
        ("@1,1,2027-05-31T10:00", "2027-05-31T10:00"),
        ("@1,1,2027年5月", "2027年5月"),
        ("@1,1,2027-05 salary", "2027-05 salary"),
        ("@1,1,30.04.27", "30.04.27"),
        ("@1,1,5/1/2027 9:00", "5/1/2027 9:00"),
        ("@1,1,1\n@2,1,2", "1"),
        ("@1,1,a 5\" nail", "a 5\" nail"),
    ] {
        let first = &sheet(&format!("address,amount,memo\n{rows}")).unwrap()[0];
        assert_eq!((first.amount, first.memo.as_str()), (1, memo));
    }
    assert_eq!(sheet("address;amount;memo\n@1;1;250").unwrap()[0].amount, 1);
    assert_eq!(sheet("amount,memo,address\n1,250,@1").unwrap()[0].amount, 1);
}

#[test]
fn a_link_that_was_passed_on_is_read_as_it_was_made_or_refused() {
    let request = PaymentRequest {
        to: address(1),
        amount: Some(250),
        memo: "Table 4, café".into(),
        id: Some("Order-17".into()),
        ..PaymentRequest::new(address(1))
    };
    let checked = request.to_string();
    let unchecked = fill("tally:@1?amount=250&memo=Table+4%2C+caf%C3%A9&id=Order-17");
    for link in [&checked, &unchecked] {
        let capitals = link.replace("memo=", "MEMO=").replace("id=", "Id=");
        for same in [
            capitals,
            format!("{link}#top"),
            format!("<{link}>\n"),
            format!("{link}&utm_source=mail"),
            link.replace('&', "&amp;"),
            link.replace('+', "%20"),
            link.replace("tally:", "Tally://").replace('?', "/?"),
        ] {
            assert_eq!(same.parse(), Ok(request.clone()), "{same}");
        }
        for altered in [
            link.to_uppercase(),
            format!("{link}."),
            format!("{link})"),
            format!("{link} thanks"),
            format!("{link}?utm_source=mail"),
            link.replace('&', "&#38;"),
            link.replace("&id", ";id"),
            link.replace("&id=", "&id%3D"),
            link.replace("&id", "&\r\nid"),
            link.replace("%C3%A9", "%E9"),
        ] {
            let read = altered.parse::<PaymentRequest>();
            assert!(matches!(read, Err(RequestError::Altered(_))), "{altered}");
        }
    }
    let fields = checked.find("check=").unwrap() + "check".len();
    let cut_short = (fields..checked.len()).map(|end| checked[..end].to_owned());
    for altered in cut_short.chain([checked.to_lowercase(), checked.replace('%', "%25")]) {
        assert!(altered.parse::<PaymentRequest>().is_err(), "{altered}");
    }
}

#[test]
fn a_payroll_refuses_just_the_keys_that_nothing_can_be_sealed_to() {
    let of_small_order = [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
        "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f11d7",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    ];
    let weak = of_small_order.map(|it| hex::decode(it).unwrap().try_into().unwrap());
    let mut refused = 0;
    for key in weak.into_iter().chain((2..20).map(|it| [it; 32])) {
        let sealing_key = SealingKey(key);
        let to = Address {
            sealing_key,
            ..address(1)
        };
        let is_refused = sheet(&format!("address,amount\n{to},5")).is_err();
        assert_eq!(is_refused, hpke::seal(&sealing_key, b"", b"", b"").is_err());
        refused += usize::from(is_refused);
    }
    assert_eq!(refused, weak.len());
}

#[test]
fn numbers_that_happen_to_follow_each_other_are_no_row_numbers() {
    let refused = sheet("address,amount,memo\n@1,1,999\n@2,1,1000").unwrap_err();
    assert!(
        refused
            .to_string()
            .starts_with("row 2: 1,999 may be one number")
    );
}

#[test]
fn a_comma_that_could_be_part_of_the_amount_is_refused_whatever_follows_its_digits() {
    let signs = (' '..='~').filter(|it| !it.is_ascii_digit() && !",\"".contains(*it));
    let signs = signs.flat_map(|it| [format!("{it}"), format!("{it}3"), format!(".5{it}34m")]);
    let words = [
        " net", " pounds", " brutto", " €/m²", "/h", " March", "月薪", "元", "inr",
    ];
    for end in signs.chain(words.map(String::from)) {
        for digits in ["5", "50", "000", "5000", "500000", "５０"] {
            let read = |cells: String| sheet(&format!("address,amount,memo\n@1,{cells}"));
            let why = read(format!("25,{digits}{end}")).unwrap_err().to_string();
            let cause = format!(
                "row 2: 25,{digits}{} may be one number or two",
                end.trim_end()
            );
            assert!(why.starts_with(&cause), "{why}");
            assert_eq!(read(format!("25,\"{digits}{end}\"")).unwrap()[0].amount, 25);
        }
    }
    for gross in ["$125", "€1"] {
        let shifted = sheet(&format!("address,gross,amount,memo\n@1,{gross},500,1200"));
        let why = shifted.unwrap_err().to_string();
        assert!(why.contains(",500 may be one number"), "{why}");
    }
    let among_numbers = sheet("address,amount,memo\n@1,12,50\n@2,7,1042");
    assert!(
        among_numbers
            .unwrap_err()
            .to_string()
            .starts_with("row 2: 12,50 may")
    );
}

#[test]
fn a_total_that_is_given_checks_the_sum_and_so_settles_a_doubtful_comma() {
    let file = fill("address,amount,memo\n@1,12,12 March\n@2,30,40 hours");
    let read = |total| read_sheet(file.as_bytes(), "utf-8", Some(total), &NETWORK);
    assert_eq!(read(42).unwrap()[1].payment.memo, "40 hours");
    let (found, given) = (42, 4252);
    assert_eq!(read(given), Err(SheetError::OtherTotal { found, given }));
}

#[test]
fn a_row_of_totals_checks_the_sum_and_never_hides_a_payee() {
    let read = |end: &str| {
        let rows = sheet(&format!(
            "name,address,amount,currency\nAnn,@1,100,EUR\nBo,@2,250,EUR\n{end}"
        ));
        rows.map(|it| it.len()).map_err(|why| why.to_string())
    };
    for total in [
        "Total,,350,",
        ",Grand total:,350,EUR",
        "合計,,３５０",
        ",,350",
        "\n,SUMME,350.0",
    ] {
        assert_eq!(read(total), Ok(2), "{total}");
    }
    assert_eq!(
        read("Sales total,,350\nCy,@1,7,EUR\nSubtotal,,7\nTotal,,357"),
        Ok(3)
    );
    for (end, cause) in [
        (
            "Total,,351",
            "it gives a total of 351, but the payments above it come to 350",
        ),
        ("Sumner,,350,EUR", "the address is missing"),
        ("Cy,TBD,350,EUR", ""),
        (",,351", "the address is missing"),
        (",,350\nCy,@1,7,EUR", "the address is missing"),
    ] {
        let why = read(end).unwrap_err();
        assert!(why.starts_with(&format!("row 4: {cause}")), "{why}");
    }
    assert_eq!(read("Total,@1,350,EUR"), Ok(3), "it has an address");
}

#[test]
fn a_payee_with_no_address_is_refused_though_a_name_or_memo_holds_a_word_for_a_total() {
    for (rows, refused) in [
        (
            "Ann,@1,50,Lump sum\nBen,,50,Lump sum\nCho,@2,50,Lump sum",
            3,
        ),
        ("Ann,@1,50,Bonus\nSuma Rao,,50,Bonus\nCho,@2,50,Bonus", 3),
        ("Ann,@1,50,Bonus\nSoma,,50,Bonus", 3),
        ("Ann,@1,50,\nTotal Fitness,,50,", 3),
        (",@1,50,Total\n,,50,Total", 3),
        ("Ann,@1,50,\nCho,@2,50,\nSuma Rao,,100,", 4),
        ("Ann,@1,50,\nCho,@2,50,\nBen,,100,Total", 4),
        ("Ann,@1,50,\nCho,@2,50,\nTotal Fitness,,100,Gym", 4),
        ("Ann,@1,50,\nCho,@2,50,\nTotal Fitness,,100,\nDi,@1,7,", 4),
        ("Ann,@1,9,\nSubtotal,,9,\nCho,@2,50,\nSoma,,50,", 5),
        ("Ann,@1,50,May\nCho,@2,50,May\nTotal Fitness,,100,May", 4),
        ("Ann,@1,50,\nCho,@2,50,\nTotal Fitness,,100,", 4),
        ("Ann,@1,50,\nTotal 24,,50,", 3),
        ("Ann,@1,50,\nSoma Gross,,50,", 3),
        ("1001,@1,50,May\n1002,,50,Total due", 3),
        (",@1,50,Bonus\n,Soma,50,Bonus\n,@2,50,Bonus", 3),
    ] {
        let read = sheet(&format!("name,address,amount,memo\n{rows}"));
        let why = read.expect_err(rows).to_string();
        assert!(
            why.starts_with(&format!("row {refused}: the address is missing")),
            "{why}"
        );
    }
}

#[test]
fn a_label_that_could_be_a_name_counts_if_another_total_agrees() {
    let file = |total: &str| {
        format!("dept,name,address,amount,memo\nSales,Ann,@1,500,\nOps,Bo,@2,700,\n{total}")
    };
    for plain in [",Total payroll,,1200,\"80\"", ",Sum of amount,,1200,"] {
        assert_eq!(sheet(&file(plain)).map(|it| it.len()), Ok(2), "{plain}");
    }
    for doubtful in [
        "All,Total,,1200,",
        "Total due,Cy Smith,,1200,",
        ",Total May,,1200,",
        ",,Soma,1200,",
    ] {
        let read = |total| {
            let text = fill(&file(doubtful));
            read_sheet(text.as_bytes(), "utf-8", total, &NETWORK).map(|it| it.len())
        };
        assert!(read(None).unwrap_err().to_string().ends_with("--total"));
        assert_eq!(read(Some(1200)), Ok(2), "{doubtful}");
        assert!(read(Some(2400)).is_err(), "it was a payee");
        let confirmed = sheet(&file(&format!("{doubtful}\n,Total,,1200,")));
        assert_eq!(confirmed.map(|it| it.len()), Ok(2), "{doubtful}");
    }
}

#[test]
fn a_payroll_in_two_currencies_is_refused() {
    for (column, first, second, is_mixed) in [
        ("currency", "EUR", "JPY", true),
        ("Währung", "Euro", "Yen", true),
        ("Pay Ccy", "eur", "usd", true),
        ("unit", "EUR", "JPY", true),
        ("in", "€", "$", true),
        ("currency", "EUR", "eur", false),
        ("currency", "ＥＵＲ", "Eur.", false),
        ("currency", "EUR", "", true),
        ("currency", "", "USD", true),
        ("currency", "", "", false),
        ("unit", "EUR", "usd", true),
        ("Cur.", "", "Dollar", true),
        ("unit", "", "USD", true),
        ("name", "", "Bob", false),
        ("initials", "", "BOB", false),
        ("memo", "PHP", "", false),
        ("currency", "", "PHP", true),
        ("unit", "USD", "PHP", true),
        ("unit", "", "PHP", true),
        ("货币", "", "PHP", true),
        ("Para birimi", "TRY", "", true),
        ("Team", "", "ALL", false),
        ("memo", "", "USD", true),
        ("country", "DEU", "JPN", false),
        ("Valutadatum", "30.04.27", "03.05.27", false),
        ("Valuta", "30.04.27", "", false),
        ("Valuta", "Euro", "Dollaro", true),
        ("CurrencyCode", "Euro", "Yen", true),
        ("Recurrence", "Monthly", "One-off", false),
        ("Gross in local currency", "130", "320", false),
        ("currency", "978", "840", true),
        ("currency", "978", "978", false),
        ("team", "ALL", "OPS", false),
    ] {
        let read = sheet(&format!(
            "address;amount;{column}\n@1;5;{first}\n@2;6;{second}"
        ));
        let why = read.err().map(|it| it.to_string());
        assert_eq!(
            why.is_some_and(|it| it.starts_with("row 3: it is in")),
            is_mixed,
            "{column}"
        );
    }
}

#[test]
fn a_reusable_link_that_is_cut_short_is_refused() {
    let request = PaymentRequest {
        amount: Some(250),
        memo: "Coffee".into(),
        ..PaymentRequest::new(address(1))
    };
    let link = request.to_string();
    assert_eq!(link.parse(), Ok(request));
    for end in link.find("amount=").unwrap()..link.len() {
        assert!(link[..end].parse::<PaymentRequest>().is_err(), "{end}");
    }
}

#[test]
fn a_payroll_whose_rows_differ_in_a_column_of_signs_is_refused() {
    let file = |name: &str, first: &str, second: &str| {
        sheet(&format!(
            "address;amount;{name}\n@1;1000;{first}\n@1;2000;{first}\n@2;300;{second}\n"
        ))
    };
    for (name, first, second) in [
        ("Soll/Haben", "S", "H"),
        ("Af Bij", "Af", "Bij"),
        ("Debit/Credit", "Debit", "Credit"),
        ("CdtDbtInd", "DBIT", "CRDT"),
        ("Dr/Cr", "DR", "CR"),
        ("Sign", "+", "-"),
        ("Sign", "", "-"),
        ("Sign", "1", "-1"),
        ("+/-", "+", "−"),
        ("Debit / Credit indicator", "40", "50"),
        ("Type", "D", "C"),
        ("Type", "Dr.", "cr"),
        ("Nature", "Débit", "Crédit"),
        ("Flag", "", "CR"),
        ("借贷", "借", "贷"),
        ("Document", "Invoice", "Credit Note"),
        ("Net", "", "-300"),
        ("Net", "", "(300)"),
        ("Debit;Credit", "1;0.00", "0.00;1"),
    ] {
        let why = file(name, first, second).unwrap_err().to_string();
        let column = format!("row 4: the column {:?}", name.split(';').next().unwrap());
        assert!(why.starts_with(&column), "{name}: {why}");
    }
    for (name, first, second) in [
        ("Debit/Credit", "Credit", "CREDIT"),
        ("Sign", "-", "-"),
        ("Type", "Salary", "Bonus"),
        ("Remarks", "", "-"),
        ("Title", "", "Dr"),
        ("Grade", "C", "D"),
        ("Initials", "DR", "CR"),
        ("Country", "AF", "IN"),
        ("Adjustment", "0", "-20"),
        ("memo", "Debit", "Credit"),
    ] {
        assert_eq!(
            file(name, first, second).map(|it| it.len()),
            Ok(3),
            "{name}"
        );
    }
}

#[test]
fn memos_are_sent_however_their_cells_and_their_header_are_quoted() {
    let clean = sheet("address,amount,memo\n@1,1250,\"Rent, \"\"May\"\"\"\n@2,7,Pay\n");
    assert_eq!(clean.as_ref().unwrap()[0].memo, "Rent, \"May\"");
    let rows = "\n@1, 1250, \"Rent, \"\"May\"\"\"\r\n \"@2\" ,\t\"7\"\t,\u{a0}\"Pay\"";
    for header in [
        "address, amount, memo",
        "address, amount, \"memo\"",
        "\"address\", \"amount\", \"memo\"",
        "'address', 'amount', 'memo'",
        "Address*,Amount*,“Memo”",
        "Address:,Amount:,Memo:",
    ] {
        assert_eq!(sheet(&format!("{header}{rows}")), clean, "{header}");
        assert_eq!(sheet(&format!("{header}{rows}\r\n\x1a")), clean, "{header}");
    }
    let memo = |cell: &str| sheet(&format!("address,amount,memo\n@1,7,{cell}\n@2,7, \"x\"\n"));
    for text in [" \"Big\" Joe", "a 5\" nail", "said \"hi\""] {
        assert_eq!(memo(text).unwrap()[0].memo, text.trim());
    }
    assert_eq!(memo("\"a, \"\"b\"\"\"").unwrap()[0].memo, "a, \"b\"");
    for header in ["Memo (optional)", "memos"] {
        let why = sheet(&format!("address,amount,{header}\n@1,7,x\n")).unwrap_err();
        assert!(why.to_string().contains(header), "{why}");
    }
    let beside = sheet("address,amount,Memo (internal),Memo:,memo\n@1,7,a,b,c\n");
    assert_eq!(beside.unwrap()[0].memo, "c");
    let in_dollars = sheet("address,amount $\n@1,7\n");
    assert_eq!(in_dollars, Err(SheetError::NoHeader("address")));
}

#[test]
fn a_file_in_another_encoding_is_refused_for_that() {
    let text = fill("address;amount\n@1;1\u{a0}250\n");
    let latin = Vec::from_iter(text.chars().map(|it| it as u8));
    let why = read(&latin, "utf-8").unwrap_err().to_string();
    assert!(why.starts_with("row 2: the amount is in another text encoding"));
    assert_eq!(read(&latin, "windows-1252"), sheet(&text));
    let wide = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(read(&wide, "utf-8"), Err(SheetError::NotText));
    assert_eq!(read(&wide, "utf-16le"), sheet(&text));
    let workbook = b"PK\x03\x04\x14\0\0\0\x08\0[Content_Types].xml";
    assert_eq!(read(workbook, "utf-8"), Err(SheetError::NotText));
}
