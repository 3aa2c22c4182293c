//! Most records are some fields of the wallet's type of the same name.

/// Declares the record and its `From`. A field whose type differs names its conversion after `=`.
macro_rules! record {
    ($(#[$doc:meta])* struct $name:ident {
        $($(#[$field_doc:meta])* $field:ident: $type:ty $(= $convert:path)?,)*
    }) => {
        $(#[$doc])*
        #[derive(uniffi::Record)]
        pub struct $name {
            $($(#[$field_doc])* $field: $type,)*
        }

        impl From<tally_wallet::$name> for $name {
            fn from(value: tally_wallet::$name) -> Self {
                Self { $($field: $($convert)?(value.$field),)* }
            }
        }
    };
}
pub(crate) use record;

pub fn text(value: impl ToString) -> String {
    value.to_string()
}

pub fn optional_text(value: Option<impl ToString>) -> Option<String> {
    value.map(text)
}

pub fn each<T, R: From<T>>(values: Vec<T>) -> Vec<R> {
    values.into_iter().map(R::from).collect()
}
